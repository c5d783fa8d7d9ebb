#include "runtime/action.h"

#include <algorithm>

#include <boost/iterator/counting_iterator.hpp>

#include "packet/parser.h"

namespace chainkeeper {

std::size_t ActionList::count_before(std::size_t record_index) const {
  return *std::partition_point(
      boost::counting_iterator<std::size_t>(0), boost::counting_iterator<std::size_t>(size()),
      [&](std::size_t index) { return (*this)[index].record_index < record_index; });
}

std::string_view get_stage_name(const ChainConfig& config, std::size_t stage) {
  if (stage == kParserStage) return "parser";
  return config.functions[find_function_index(config.functions, to_function_id(stage)).value()]
      .name;
}

std::string_view get_drop_reason_name(const FunctionType* type, std::uint8_t reason) {
  if (type == nullptr && reason == kAbsentFunctionReason) return "absent_function";
  if (type == nullptr && reason == kUntranslatableReason) return "untranslatable";
  if (type == nullptr) return get_name(static_cast<ParseError>(reason));
  if (reason < type->drop_reasons.size()) return type->drop_reasons[reason];
  return reason == kPayloadOmittedReason ? "payload_omitted" : "exception";
}

}  // namespace chainkeeper
