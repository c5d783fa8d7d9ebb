// Drop rules, and connections that run into them.
#pragma once

#include <string>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {

inline const std::string kDropRules = R"(
drop http any any -> any any (flow:established,to_server; http.uri; content:"/evil"; sid:1;)
drop http any any -> any any (flow:established,to_client; file.data; content:"MALWARE"; sid:2;)
drop tcp any any -> any any (flow:established,to_server; content:"ATTACK"; sid:3;)
)";

inline const std::string kGoodRequest = "GET /good HTTP/1.1\r\nHost: a\r\n\r\n";
inline const std::string kEvilRequest = "GET /evil HTTP/1.1\r\nHost: a\r\n\r\n";
inline const std::string kResponseHead = "HTTP/1.1 200 OK\r\nContent-Length: 5000000\r\n\r\n";

// Sends `bytes` in two segments, which divide the last `tail_size` bytes from the others. Returns
// the drop reason of the second.
inline std::string send_divided(Detector& detector, Connection& connection, Direction direction,
                                const std::string& bytes, std::size_t tail_size = 3) {
  connection.write(detector, direction, bytes.substr(0, bytes.size() - tail_size));
  detector.fail_over();
  return detector
      .send(connection.make_next_segment(direction, bytes.substr(bytes.size() - tail_size)))
      .drop_reason;
}

inline std::string download_malware(Detector& detector, Connection& connection,
                                    std::size_t offset = 0) {
  connection.write(detector, kOut, kGoodRequest);
  return send_divided(detector, connection, kIn,
                      kResponseHead + std::string(offset, 'x') + "MALWARE");
}

}  // namespace chainkeeper::ids_testing
