kestrel_library(kernel kestrel_forwarding kestrel_io mnl)
