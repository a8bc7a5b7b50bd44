kestrel_library(bfd kestrel_io)
