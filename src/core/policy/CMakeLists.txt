kestrel_library(policy kestrel_base)
