// The boundary between the durable log and storage. A directory and the simulator implement it.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <system_error>
#include <vector>

#include "base/shared_bytes.h"

namespace chainkeeper::disk {

// The files of one directory, which one process holds at a time. A power cut can lose or tear any
// write before flush_file, and undo any change of a name before flush_directory. It never tears an
// aligned range of kSectorBytes. Every method throws std::system_error.
class FileSystem {
 public:
  static constexpr std::size_t kSectorBytes = 512;

  virtual ~FileSystem() = default;

  // A copy of the files has another ID. A copy of the block device has the same.
  virtual std::uint64_t get_directory_id() const = 0;
  // Shows on this host that `incarnation` runs, for as long as this object exists.
  virtual void announce_holder(std::uint64_t incarnation) = 0;
  // Returns whether such an object exists, for any directory. Blocks for a moment if so.
  virtual bool is_holder_running(std::uint64_t incarnation) const = 0;
  virtual std::string get_path() const = 0;

  // These two may run beside a call of any other method.
  virtual std::vector<std::string> list_files() const = 0;
  virtual SharedBytes read_file(const std::string& name) const = 0;

  // Empties the file if it exists.
  virtual void create_file(const std::string& name) = 0;
  virtual void write_file(const std::string& name, std::uint64_t offset, ByteView bytes) = 0;
  virtual void flush_file(const std::string& name) = 0;
  // As flush_file for each, in any order or at once. Returns the error messages by name, and throws
  // none.
  virtual std::map<std::string, std::string> flush_files(const std::vector<std::string>& names) {
    std::map<std::string, std::string> errors;
    for (const std::string& name : names) {
      try {
        flush_file(name);
      } catch (const std::system_error& error) {
        errors[name] = error.what();
      }
    }
    return errors;
  }
  virtual void rename_file(const std::string& name, const std::string& new_name) = 0;
  // Does nothing if there is no such file.
  virtual void remove_file(const std::string& name) = 0;
  virtual void flush_directory() = 0;
};

}  // namespace chainkeeper::disk
