find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
kestrel_library(config kestrel_policy)
target_link_libraries(kestrel_config PRIVATE tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json)
