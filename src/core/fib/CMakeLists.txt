kestrel_library(fib kestrel_decision)
