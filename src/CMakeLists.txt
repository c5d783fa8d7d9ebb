# Modules in dependency order: each links only to modules above it.

chainkeeper_add_module(api api fmt::fmt nlohmann_json::nlohmann_json)
target_include_directories(chainkeeper_api PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<INSTALL_INTERFACE:include>)
target_compile_features(chainkeeper_api INTERFACE $<INSTALL_INTERFACE:cxx_std_20>)
if(CHAINKEEPER_SANITIZE)
  target_link_options(chainkeeper_api INTERFACE -fsanitize=address,undefined)  # For the SDK's users.
endif()

# The built-in functions have no include path to src/, so they can use only the public API.
chainkeeper_add_module(nat functions/nat chainkeeper_api)

chainkeeper_add_module(scan_detector functions/scan_detector chainkeeper_api)

chainkeeper_add_module(rate_limiter functions/rate_limiter chainkeeper_api)

chainkeeper_add_module(ids functions/ids chainkeeper_api PkgConfig::pcre2 PkgConfig::xxhash
  PkgConfig::archive PkgConfig::brotli PkgConfig::crypto PkgConfig::magic PkgConfig::nghttp2
  PkgConfig::zstd ZLIB::ZLIB)
chainkeeper_add_module_subdirectories(ids functions/ids)

chainkeeper_add_module(functions functions chainkeeper_nat chainkeeper_scan_detector
  chainkeeper_rate_limiter chainkeeper_ids)

chainkeeper_add_module(base base chainkeeper_api Boost::headers absl::flat_hash_map spdlog::spdlog
  PkgConfig::xxhash Threads::Threads)
target_include_directories(chainkeeper_base PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}>)

chainkeeper_add_module(packet packet chainkeeper_base)

chainkeeper_add_module(config config chainkeeper_base absl::time tomlplusplus::tomlplusplus
  ZLIB::ZLIB)

chainkeeper_add_module(state state chainkeeper_base)

chainkeeper_add_module(runtime runtime chainkeeper_state chainkeeper_packet chainkeeper_config
  PkgConfig::sodium)

chainkeeper_add_module(testing testing chainkeeper_runtime)

chainkeeper_add_module(net net chainkeeper_base PkgConfig::sodium OpenSSL::SSL PkgConfig::gcrypt)

chainkeeper_add_module(disk disk chainkeeper_net chainkeeper_state)

chainkeeper_add_module(raft raft chainkeeper_base)

chainkeeper_add_module(protocol protocol chainkeeper_net chainkeeper_runtime ZLIB::ZLIB)

chainkeeper_add_module(store store chainkeeper_protocol chainkeeper_raft chainkeeper_disk)
chainkeeper_add_module_subdirectories(store store)

chainkeeper_add_module(instance instance chainkeeper_protocol)

chainkeeper_add_module(edge edge chainkeeper_protocol)

chainkeeper_add_module(gateway gateway chainkeeper_edge PkgConfig::bpf PkgConfig::mnl
  PkgConfig::xdp)
chainkeeper_embed_bpf_program(gateway gateway/tun_steering.bpf.c)
chainkeeper_embed_bpf_program(gateway gateway/xdp_filter.bpf.c)

chainkeeper_add_module(control control chainkeeper_edge PkgConfig::httplib absl::strings)

chainkeeper_add_module(monitoring monitoring chainkeeper_protocol absl::strings)

chainkeeper_add_module(collector collector chainkeeper_edge PkgConfig::zstd)

chainkeeper_add_module(export export chainkeeper_collector chainkeeper_monitoring)

chainkeeper_add_module(management management chainkeeper_control chainkeeper_raft)

chainkeeper_add_module(radius radius chainkeeper_edge)

chainkeeper_add_module(verify verify chainkeeper_edge)

chainkeeper_add_module(traffic traffic chainkeeper_edge chainkeeper_verify PkgConfig::pcap)

chainkeeper_add_module(launcher launcher chainkeeper_control chainkeeper_monitoring OpenSSL::Crypto)
if(CHAINKEEPER_SANITIZE)
  target_compile_definitions(chainkeeper_launcher PUBLIC CHAINKEEPER_SANITIZE)
else()
  target_link_libraries(chainkeeper_launcher PUBLIC PkgConfig::jemalloc)
endif()

chainkeeper_add_module(bench bench chainkeeper_collector chainkeeper_gateway chainkeeper_traffic
  chainkeeper_launcher chainkeeper_radius)

chainkeeper_add_module(cli cli chainkeeper_store chainkeeper_instance chainkeeper_gateway
  chainkeeper_launcher chainkeeper_export chainkeeper_management chainkeeper_radius
  chainkeeper_bench CLI11::CLI11)
target_compile_definitions(chainkeeper_cli PRIVATE CHAINKEEPER_VERSION="${PROJECT_VERSION}")

add_library(chainkeeper_program INTERFACE)
target_link_libraries(chainkeeper_program INTERFACE chainkeeper_cli chainkeeper_functions)
target_link_options(chainkeeper_program INTERFACE LINKER:--build-id)  # For get_program_version.

add_executable(chainkeeper cli/main/main.cc)
target_link_libraries(chainkeeper PRIVATE chainkeeper_program)
