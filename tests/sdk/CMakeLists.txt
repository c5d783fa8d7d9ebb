chainkeeper_add_python_tests()

# The test builds the examples against an installed SDK. This target only gives clang-tidy and
# editors their compiler flags.
file(GLOB example_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/sdk/*.cc)
add_library(sdk_examples OBJECT EXCLUDE_FROM_ALL ${example_sources})
set_target_properties(sdk_examples PROPERTIES UNITY_BUILD OFF)
target_link_libraries(sdk_examples PRIVATE chainkeeper_api GTest::gtest)
