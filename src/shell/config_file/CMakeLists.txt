find_package(nlohmann_json REQUIRED)
kestrel_library(config_file kestrel_policy)
# toml++ is compiled in toml.cpp: its shared library would load the shared libstdc++ into kestreld.
set_source_files_properties(toml.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_link_libraries(kestrel_config_file PRIVATE nlohmann_json::nlohmann_json)
