#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "disk/file_system.h"
#include "net/file_descriptor.h"

namespace boost::asio {
class thread_pool;
}

namespace chainkeeper::disk {

// A directory of the operating system. This object holds its lock, and follows it through a rename.
// It never writes to another directory at the same path, which another process may hold.
class DataDirectory final : public FileSystem {
 public:
  // Creates the directory if necessary. Returns null if another object holds it. Throws
  // std::system_error.
  static std::unique_ptr<DataDirectory> try_lock(const std::filesystem::path& path);

  DataDirectory(std::filesystem::path path, FileDescriptor directory, FileDescriptor lock);
  ~DataDirectory() override;

  std::uint64_t get_directory_id() const override;
  void announce_holder(std::uint64_t incarnation) override;
  bool is_holder_running(std::uint64_t incarnation) const override;
  std::string get_path() const override { return path_; }
  std::vector<std::string> list_files() const override;
  SharedBytes read_file(const std::string& name) const override;
  void create_file(const std::string& name) override;
  void write_file(const std::string& name, std::uint64_t offset, ByteView bytes) override;
  void flush_file(const std::string& name) override;
  std::map<std::string, std::string> flush_files(const std::vector<std::string>& names) override;
  void rename_file(const std::string& name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void flush_directory() override;

 private:
  FileDescriptor open_file(const std::string& name, int flags) const;
  std::string describe_failure(std::string_view verb, const std::string& name) const;

  std::filesystem::path path_;
  FileDescriptor directory_;
  FileDescriptor lock_;
  FileDescriptor holder_socket_;
  // Each has been open since the first write after its last flush. Linux can evict the inode of a
  // closed file, and then forgets an error of its writeback.
  std::map<std::string, FileDescriptor> unflushed_files_;
  std::unique_ptr<boost::asio::thread_pool> flush_threads_;  // From their first use.
};

}  // namespace chainkeeper::disk
