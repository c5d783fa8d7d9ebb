#include "monitoring/json_log.h"

#include <nlohmann/json.hpp>

#include "chainkeeper/time.h"

namespace chainkeeper {
namespace {

class JsonLogFormatter final : public spdlog::formatter {
 public:
  explicit JsonLogFormatter(std::string node_name) : node_name_(std::move(node_name)) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    using OrderedJson = nlohmann::ordered_json;
    const OrderedJson object{
        {"time", format_time(message.time)},
        {"level", spdlog::level::to_string_view(message.level).data()},
        {"node", node_name_},
        {"message", std::string_view(message.payload.data(), message.payload.size())}};
    output.append(object.dump(-1, ' ', false, OrderedJson::error_handler_t::replace) + '\n');
  }

  std::unique_ptr<formatter> clone() const override { return make_json_log_formatter(node_name_); }

 private:
  std::string node_name_;
};

}  // namespace

std::unique_ptr<spdlog::formatter> make_json_log_formatter(std::string node_name) {
  return std::make_unique<JsonLogFormatter>(std::move(node_name));
}

}  // namespace chainkeeper
