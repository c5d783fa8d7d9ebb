// Generates the HTTP messages and host names of the `mobile` workload.
#pragma once

#include <string>

#include "bench/random.h"

namespace chainkeeper::bench {

struct HttpExchange {
  std::string request;
  std::string response;
};

std::string make_host_name(Random& random);

// The response's body is HTML, JavaScript, JSON, one of those in gzip, an image or zeros.
HttpExchange make_http_exchange(Random& random);

// The response's body has about `byte_count` bytes of HTML, or of zeros.
HttpExchange make_http_download(bool is_text, std::size_t byte_count, Random& random);

}  // namespace chainkeeper::bench
