#include "monitoring/background_log.h"

#include <unistd.h>

#include <mutex>

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "monitoring/background_writer.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxWaitingLogBytes = std::size_t{1} << 20U;

// Other threads may log while the process exits, so it is never destroyed.
BackgroundWriter& get_log_writer() {
  static auto* const writer = new BackgroundWriter(kMaxWaitingLogBytes);
  return *writer;
}

// spdlog's asynchronous logger joins its thread at exit, which a full pipe would block for ever.
class BackgroundSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    writer_.post_text(STDERR_FILENO, {line.data(), line.size()});
  }

  void flush_() override { writer_.wait_for_writes(kFinalOutputTimeout); }

  BackgroundWriter& writer_ = get_log_writer();
};

}  // namespace

void start_background_log() {
  auto logger = std::make_shared<spdlog::logger>("background", std::make_shared<BackgroundSink>());
  spdlog::initialize_logger(logger);  // Applies the current format.
  spdlog::set_default_logger(std::move(logger));
}

std::uint64_t get_dropped_log_line_count() { return get_log_writer().get_lost_count(); }

}  // namespace chainkeeper
