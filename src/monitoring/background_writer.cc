#include "monitoring/background_writer.h"

#include <poll.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

// Uses no FILE, whose lock would make exit() wait for a blocked write.
void write_whole_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t byte_count = write(descriptor, text.data(), text.size());
    if (byte_count < 0 && would_block()) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      text.remove_prefix(check_system_call(byte_count, "cannot write the output"));
    }
  }
}

}  // namespace

struct BackgroundWriter::State {
  struct Write {
    std::size_t byte_count = 0;
    std::function<void()> run;
  };

  void run_writes() {
    std::unique_lock lock(mutex);
    while (true) {
      change.wait(lock, [&] { return is_closed || !writes.empty(); });
      if (writes.empty()) return;
      const std::function<void()> write = std::move(writes.front().run);
      lock.unlock();
      std::exception_ptr error;
      try {
        write();
      } catch (const std::exception&) {
        error = std::current_exception();
      }
      lock.lock();
      if (error) ++lost_count;
      if (!first_error) first_error = error;
      byte_count -= writes.front().byte_count;
      writes.pop_front();
      change.notify_all();
    }
  }

  std::size_t max_byte_count = 0;
  std::mutex mutex;
  std::condition_variable change;
  std::deque<Write> writes;  // The first one may be running.
  std::size_t byte_count = 0;
  std::uint64_t lost_count = 0;
  std::exception_ptr first_error;
  bool is_closed = false;
};

BackgroundWriter::BackgroundWriter(std::size_t max_byte_count) : state_(std::make_shared<State>()) {
  state_->max_byte_count = max_byte_count;
  std::thread([state = state_] { state->run_writes(); }).detach();
}

BackgroundWriter::~BackgroundWriter() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->change.notify_all();
}

bool BackgroundWriter::post_write(std::size_t byte_count, std::function<void()> write) {
  const std::scoped_lock lock(state_->mutex);
  if (state_->byte_count >= state_->max_byte_count) {
    ++state_->lost_count;
    return false;
  }
  state_->byte_count += byte_count;
  state_->writes.push_back({byte_count, std::move(write)});
  state_->change.notify_all();
  return true;
}

bool BackgroundWriter::post_text(int descriptor, std::string text) {
  const std::size_t byte_count = text.size();
  return post_write(byte_count,
                    [descriptor, text = std::move(text)] { write_whole_text(descriptor, text); });
}

bool BackgroundWriter::wait_for_writes(Duration timeout) const {
  std::unique_lock lock(state_->mutex);
  return state_->change.wait_for(lock, timeout, [&] { return state_->writes.empty(); });
}

std::uint64_t BackgroundWriter::get_lost_count() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->lost_count;
}

void BackgroundWriter::throw_if_failed() const {
  const std::scoped_lock lock(state_->mutex);
  if (state_->first_error) std::rethrow_exception(state_->first_error);
}

}  // namespace chainkeeper
