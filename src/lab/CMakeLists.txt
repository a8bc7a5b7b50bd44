find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(ZLIB REQUIRED)
kestrel_library(lab kestrel_netlink CLI11::CLI11 nlohmann_json::nlohmann_json
  ZLIB::ZLIB nftables mnl)
add_executable(kestrel-lab main.cpp)
target_link_libraries(kestrel-lab kestrel_lab)
