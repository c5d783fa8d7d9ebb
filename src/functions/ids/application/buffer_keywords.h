// The keywords, content modifiers and pcre flags that select a buffer.
#pragma once

#include <optional>
#include <string_view>

#include "buffers.h"
#include "protocols.h"

namespace chainkeeper::ids {

struct BufferChoice {
  Buffer buffer = Buffer::kPayload;
  ApplicationSet applications = kAllApplications;
  std::optional<bool> is_to_server;  // Nothing if both directions have the buffer.
};

// Each returns null for any other argument.
const BufferChoice* find_sticky_buffer(std::string_view keyword);
const BufferChoice* find_content_modifier(std::string_view keyword);
const BufferChoice* find_pcre_buffer(std::string_view flags);

}  // namespace chainkeeper::ids
