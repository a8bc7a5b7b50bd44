kestrel_library(monitor kestrel_router kestrel_io)
target_compile_definitions(kestrel_monitor PRIVATE KESTREL_VERSION="${PROJECT_VERSION}")
