kestrel_library(netlink kestrel_fib kestrel_io mnl)
