cmake_minimum_required(VERSION 3.25)
project(my_chainkeeper LANGUAGES CXX)

find_package(chainkeeper 0.1 REQUIRED)

add_library(functions STATIC firewall.cc load_balancer.cc)
target_link_libraries(functions PUBLIC chainkeeper::api)

add_executable(my-chainkeeper main.cc)
target_link_libraries(my-chainkeeper PRIVATE functions chainkeeper::program)

find_package(GTest REQUIRED)
add_executable(functions_test functions_test.cc)
target_link_libraries(functions_test PRIVATE functions chainkeeper::testing GTest::gtest_main)
