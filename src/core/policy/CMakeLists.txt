kestrel_library(policy kestrel_wire)
