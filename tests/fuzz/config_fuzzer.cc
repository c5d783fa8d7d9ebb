// Input: the text of a chain configuration. The only allowed failure is InputError.
#include "config/chain_config.h"

namespace chainkeeper {
namespace {

FunctionFactory read_every_value_type(ConfigReader& config, const AddressPlan& /*plan*/) {
  config.get_bool("bool", false);
  config.get_number("number", 0, 0, 1);
  config.get_choice("choice", {"a", "b"});
  config.get_duration("duration", {});
  config.get_files("files");
  config.get_table("table").get_byte_count("bytes", 0);
  for (ConfigReader* plan : config.get_tables("plan")) plan->get_bits_per_second("rate", 0);
  return {};
}

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  static const FunctionRegistry registry{
      {.name = "nat", .owns_public_prefixes = true, .load = read_every_value_type},
      {.name = "other", .load = read_every_value_type}};
  const std::string text(get_text({data, size}));
  for (const char* header : {"",
                             "network.subscriber_prefixes = ['10.0.0.0/8']\n[[function]]\n"
                             "type = 'nat'\npublic_prefixes = ['198.18.0.0/24']\n"}) {
    try {
      load_chain({"fuzz.toml", header + text, {{"a", "content"}}}, registry);
    } catch (const InputError&) {
      // The expected result for most inputs.
    }
  }
  return 0;
}
