// Input: the text of a fault schedule, or of one target. The only allowed failure is InputError.
#include "launcher/fault_schedule.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  static const ChainConfig config{.functions = {{"nat", "nat", 0}, {"s", "scan_detector", 1}},
                                  .segments = {{"nat", 0, 1, 2}, {"s", 1, 2, 2}}};
  const std::string text(get_text({data, size}));
  for (const std::string& document :
       {text, "[[fault]]\nat = 0\n" + text,
        "[[fault]]\nat = 0\naction = 'kill'\ntarget = '" + text + "'"}) {
    try {
      for (const Fault& fault : parse_fault_schedule("fuzz.toml", document, config))
        format_fault(fault);
    } catch (const InputError&) {
      // The expected result for most inputs.
    }
  }
  return 0;
}
