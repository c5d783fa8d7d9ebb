// The ancillary data of sendmsg and recvmsg; see cmsg(3).
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// The aligned buffer `header.msg_control` must have room for the value after `msg_controllen`.
template <typename T>
void append_ancillary_value(msghdr& header, int level, int type, T value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<std::uint8_t*>(header.msg_control) +
                                             header.msg_controllen);
  *control = {CMSG_LEN(sizeof(T)), level, type};
  store_unaligned(CMSG_DATA(control), value);
  header.msg_controllen += CMSG_SPACE(sizeof(T));
}

template <typename T>
std::optional<T> find_ancillary_value(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      return load_unaligned<T>(CMSG_DATA(control));
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper
