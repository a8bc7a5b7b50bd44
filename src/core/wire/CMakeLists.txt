kestrel_library(wire kestrel_base nettle)
