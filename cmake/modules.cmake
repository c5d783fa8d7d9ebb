# Defines the static library chainkeeper_<name> from the .cc files in `directory`, and links it to
# the remaining arguments.
function(chainkeeper_add_module name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(NOT sources)
    add_library(chainkeeper_${name} INTERFACE)
    target_link_libraries(chainkeeper_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(chainkeeper_${name} STATIC ${sources})
  target_link_libraries(chainkeeper_${name} PUBLIC ${ARGN})
endfunction()

# Adds the .cc files in the subdirectories of `directory` to chainkeeper_<name>.
function(chainkeeper_add_module_subdirectories name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*/*.cc)
  target_sources(chainkeeper_${name} PRIVATE ${sources})
endfunction()

# Compiles the BPF program STEM.bpf.c at `source`, and adds the object file to chainkeeper_<name> as
# the constants STEM_bytes and STEM_byte_count.
function(chainkeeper_embed_bpf_program name source)
  cmake_path(GET source STEM stem)
  cmake_path(ABSOLUTE_PATH source)
  find_program(BPF_COMPILER clang-16 REQUIRED)
  add_custom_command(OUTPUT ${stem}.o DEPENDS ${source} DEPFILE ${stem}.d VERBATIM
    COMMAND ${BPF_COMPILER} -target bpf -O2 -g -Wall -Werror -MD -MF ${stem}.d -MT ${stem}.o
      -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -isystem /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
      -c ${source} -o ${stem}.bpf.o
    COMMAND ${BPF_COMPILER} "-DPATH=\"${stem}.bpf.o\"" -DBYTES=${stem}_bytes
      -DBYTE_COUNT=${stem}_byte_count -c ${PROJECT_SOURCE_DIR}/cmake/embed_file.S -o ${stem}.o)
  target_sources(chainkeeper_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${stem}.o)
endfunction()

# Defines the GoogleTest executable <name>_test from the .cc files in `directory`, and links it to
# the remaining arguments. The tests' label is the directory's top level in tests/, such as "unit".
function(chainkeeper_add_test name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE chainkeeper_test_support GTest::gmock_main ${ARGN})
  cmake_path(ABSOLUTE_PATH directory NORMALIZE)
  cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
  string(REGEX MATCH "^[^/]+" label ${directory})
  set(processor_count 1)
  if(label STREQUAL cluster)
    set(processor_count 4)  # Each test starts about 15 processes, and sends traffic.
  elseif(name STREQUAL launcher)
    set(processor_count 2)  # About 10, with no traffic.
  endif()
  # The property tests' models run more than twice as fast as at -O0. Merged sources pay for that.
  target_compile_options(${name}_test PRIVATE -O1)
  set_target_properties(${name}_test PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 6)
  if(NOT label STREQUAL cluster)
    add_dependencies(unit_tests ${name}_test)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES TIMEOUT 900 LABELS ${label} PROCESSORS ${processor_count})
endfunction()
