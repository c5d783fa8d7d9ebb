# Defines chainkeeper::api (for a function), chainkeeper::testing (for its tests) and
# chainkeeper::program (for a program that runs it).
include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/chainkeeper-targets.cmake)
