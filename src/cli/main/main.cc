#include "chainkeeper/program.h"

int main(int argc, char** argv) {
  return chainkeeper::run_cli(argc, argv, chainkeeper::get_builtin_functions());
}
