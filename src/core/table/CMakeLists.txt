kestrel_library(table kestrel_wire)
