kestrel_library(io kestrel_base Threads::Threads)
