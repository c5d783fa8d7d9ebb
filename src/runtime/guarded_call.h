#pragma once

#include <exception>
#include <new>

namespace chainkeeper {

// Runs code of a function, and passes its exception to `handle_exception`: every execution of the
// same input throws alike. A lack of memory is local to this process, so it must not become a
// result. It propagates, and stops the node.
template <typename Callback, typename Handler>
void call_guarded(Callback callback, Handler handle_exception) {
  try {
    callback();
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& exception) {
    handle_exception(exception);
  }
}

}  // namespace chainkeeper
