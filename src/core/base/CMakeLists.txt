kestrel_library(base Boost::headers fmt::fmt)
