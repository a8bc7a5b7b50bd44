kestrel_library(rpki kestrel_policy kestrel_io)
