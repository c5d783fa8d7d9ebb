# Registers each line of cases.txt as KnownIssue.NAME. NAME is the script's name and its arguments.
if(NOT CHAINKEEPER_SANITIZE)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cases.txt)
  file(STRINGS cases.txt lines REGEX "^[^#]")
  foreach(line IN LISTS lines)
    separate_arguments(arguments UNIX_COMMAND "${line}")
    list(POP_FRONT arguments cpu_count kind script)
    cmake_path(GET script STEM name)
    string(JOIN " " name ${name} ${arguments})
    string(REGEX REPLACE "[^a-z0-9]+" "_" name "${name}")
    add_test(NAME KnownIssue.${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
      COMMAND python3 -m tests.known_issues ${kind} ${script} ${arguments})
    # The cases mostly wait, so they start early. The runner's own timeout skips a slow one.
    set_tests_properties(KnownIssue.${name} PROPERTIES SKIP_RETURN_CODE 77 PROCESSORS ${cpu_count}
      COST 50 TIMEOUT 900 LABELS cluster ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper>)
  endforeach()
endif()
