kestrel_library(session kestrel_wire)
