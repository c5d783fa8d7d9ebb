#include "cli/cli.h"
#include "functions/builtin.h"

// Read by jemalloc. Huge pages shorten lookups in large tables, and freed buffers stay mapped for
// the next burst.
extern "C" const char* const malloc_conf;
const char* const malloc_conf = "thp:always,metadata_thp:auto,dirty_decay_ms:10000";

int main(int argc, char** argv) {
  return chainkeeper::run_cli(argc, argv, chainkeeper::get_builtin_functions());
}
