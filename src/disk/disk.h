#pragma once

#include <vector>

#include "disk/frame_file.h"

namespace chainkeeper::disk {

// Executes writes in order and in the background. The owner of a node polls it after each result.
class Disk {
 public:
  virtual ~Disk() = default;

  // The caller may change it only before the first request.
  virtual FileSystem& get_files() = 0;

  // Neither method blocks. The results have the order of the requests.
  virtual void submit_request(WriteRequest request) = 0;
  virtual std::vector<WriteResult> take_results() = 0;
};

}  // namespace chainkeeper::disk
