#include "runtime/action.h"

#include "packet/parser.h"

namespace chainkeeper {

std::string_view get_stage_name(const ChainConfig& config, std::size_t stage) {
  if (stage == kParserStage) return "parser";
  return config.functions.at(stage - 1).name;
}

std::string_view get_drop_reason_name(const FunctionType* type, std::uint8_t reason) {
  if (type == nullptr) return get_name(static_cast<ParseError>(reason));
  if (reason < type->drop_reasons.size()) return type->drop_reasons[reason];
  return "exception";
}

}  // namespace chainkeeper
