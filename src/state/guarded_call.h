#pragma once

#include <exception>
#include <new>
#include <stdexcept>
#include <string_view>

namespace chainkeeper {

// Runs code of a function, and passes its exception to `handle_exception`: every execution of the
// same input throws alike. A lack of memory is local to this process, so it must not become a
// result. It propagates, and stops the node.
template <typename Callback, typename Handler>
[[gnu::always_inline]] inline void call_guarded(Callback callback, Handler handle_exception) {
  try {
    callback();
  } catch (const std::bad_array_new_length& exception) {
    handle_exception(exception);
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& exception) {
    handle_exception(exception);
  } catch (...) {
    handle_exception(std::runtime_error("an exception that is no std::exception"));
  }
}

// A prefetch callback affects only speed, also if it throws.
template <typename Callback>
[[gnu::always_inline]] inline void call_prefetcher(Callback callback) {
  call_guarded(callback, [](const std::exception&) {});
}

// Returns as much of the message of a function's exception as an event may hold.
inline std::string_view get_error_message(const std::exception& exception) {
  constexpr std::size_t kMaxMessageByteCount = 4096;
  return std::string_view(exception.what()).substr(0, kMaxMessageByteCount);
}

}  // namespace chainkeeper
