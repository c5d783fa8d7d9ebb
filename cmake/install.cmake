# What `cmake --install` installs. Each component becomes one Debian package.
include(CMakePackageConfigHelpers)

install(TARGETS chainkeeper DESTINATION bin COMPONENT runtime)
install(PROGRAMS packaging/chainkeeper-setup DESTINATION bin COMPONENT runtime)
install(FILES packaging/chainkeeper.1 DESTINATION share/man/man1 COMPONENT runtime)
install(FILES packaging/sysctl.conf DESTINATION lib/sysctl.d RENAME 60-chainkeeper.conf
  COMPONENT runtime)
install(FILES packaging/gateway-filter.nft DESTINATION share/chainkeeper COMPONENT runtime)
install(DIRECTORY packaging/systemd/ DESTINATION lib/systemd/system COMPONENT runtime)
install(FILES packaging/sysusers.conf DESTINATION lib/sysusers.d RENAME chainkeeper.conf
  COMPONENT runtime)
install(DIRECTORY examples monitoring packaging/bird packaging/environment DESTINATION share/chainkeeper
  COMPONENT runtime)
install(DIRECTORY docs/ DESTINATION share/doc/chainkeeper COMPONENT runtime)
install(FILES CHANGELOG.md DESTINATION share/doc/chainkeeper COMPONENT runtime)
# The manual's relative links follow the source tree, whose layout differs from the installed one.
install(CODE [=[
  file(GLOB_RECURSE pages "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/chainkeeper/*.md")
  foreach(page IN LISTS pages)
    file(READ "${page}" text)
    string(REGEX REPLACE "[[]([^]]*)[]][(]([.][.]/)+(journal/[^)#]*)[^)]*[)]"
      "\\1 (`\\3` in the source)" text "${text}")
    string(REGEX REPLACE "[.][.]/(examples|monitoring)/" "../../chainkeeper/\\1/" text "${text}")
    string(REPLACE "](docs/" "](" text "${text}")
    string(REPLACE "](../CHANGELOG.md" "](CHANGELOG.md" text "${text}")
    file(WRITE "${page}" "${text}")
  endforeach()
]=] COMPONENT runtime)
install(FILES LICENSE DESTINATION share/doc/chainkeeper RENAME copyright COMPONENT runtime)

get_property(libraries DIRECTORY src PROPERTY BUILDSYSTEM_TARGETS)
list(FILTER libraries INCLUDE REGEX "^chainkeeper_")
foreach(library IN LISTS libraries)
  string(REPLACE chainkeeper_ "" export_name ${library})
  set_target_properties(${library} PROPERTIES EXPORT_NAME ${export_name})
endforeach()
install(TARGETS ${libraries} EXPORT chainkeeper-targets DESTINATION lib/chainkeeper COMPONENT sdk)
install(DIRECTORY include/chainkeeper DESTINATION include COMPONENT sdk)
install(EXPORT chainkeeper-targets NAMESPACE chainkeeper:: DESTINATION lib/cmake/chainkeeper
  COMPONENT sdk)
# A project that requests an earlier release still finds this one.
write_basic_package_version_file(chainkeeper-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/chainkeeper-config.cmake cmake/dependencies.cmake
  ${PROJECT_BINARY_DIR}/chainkeeper-config-version.cmake DESTINATION lib/cmake/chainkeeper
  COMPONENT sdk)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Chainkeeper maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Chains of stateful network functions with replicated state")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME chainkeeper)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION net)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The program, its systemd units and its manual.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "nftables, openssl, systemd | systemd-sysusers")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_RECOMMENDS etcd-client)
# An installed etcd-server starts at once, and most hosts are no members.
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SUGGESTS "bird2, etcd-server")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)

set(CPACK_DEBIAN_SDK_PACKAGE_NAME chainkeeper-dev)
set(CPACK_DEBIAN_SDK_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_SDK_DESCRIPTION "The headers and static libraries for writing functions.")
string(JOIN ", " CPACK_DEBIAN_SDK_PACKAGE_DEPENDS "chainkeeper (= ${PROJECT_VERSION})" pkg-config
  libabsl-dev libboost1.81-dev libcli11-dev libcpp-httplib-dev libfmt-dev libjemalloc-dev
  libpcap-dev libpcre2-dev libsodium-dev libspdlog-dev libtomlplusplus-dev
  libarchive-dev libbrotli-dev libmagic-dev libnghttp2-dev libssl-dev libzstd-dev
  libbpf-dev libgcrypt20-dev libmnl-dev libxdp-dev
  libxxhash-dev nlohmann-json3-dev zlib1g-dev)
include(CPack)
