#include <chainkeeper/program.h>

#include "functions.h"

int main(int argc, char** argv) {
  chainkeeper::FunctionRegistry registry = chainkeeper::get_builtin_functions();
  registry.push_back(make_firewall_type());
  registry.push_back(make_load_balancer_type());
  return chainkeeper::run_cli(argc, argv, registry);
}
