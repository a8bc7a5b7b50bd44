kestrel_library(output kestrel_order)
