#include "simulation/simulated_disk.h"

#include <algorithm>
#include <system_error>

namespace chainkeeper::simulation {

std::vector<std::string> SimulatedFiles::list_files() const {
  std::vector<std::string> names;
  names.reserve(names_.size());
  for (const auto& [name, content] : names_) names.push_back(name);
  return names;
}

SharedBytes SimulatedFiles::read_file(const std::string& name) const {
  return SharedBytes::copy_from(get_content(name).current);
}

void SimulatedFiles::create_file(const std::string& name) {
  count_change();
  names_.try_emplace(name, std::make_shared<Content>()).first->second->current.clear();
}

void SimulatedFiles::write_file(const std::string& name, std::uint64_t offset, ByteView bytes) {
  count_change();
  std::vector<std::uint8_t>& content = get_content(name).current;
  const bool fails = is_full && offset + bytes.size() > content.size();
  if (fails) bytes = bytes.first(bytes.size() / 2);
  content.resize(std::max(content.size(), offset + bytes.size()));
  std::ranges::copy(bytes, content.data() + offset);
  if (fails) throw std::system_error(std::make_error_code(std::errc::no_space_on_device), name);
}

void SimulatedFiles::flush_file(const std::string& name) {
  count_change();
  Content& content = get_content(name);
  if (!ignores_flushes) content.flushed = content.current;
}

void SimulatedFiles::rename_file(const std::string& name, const std::string& new_name) {
  count_change();
  names_[new_name] = names_.extract(name).mapped();
}

void SimulatedFiles::remove_file(const std::string& name) {
  count_change();
  names_.erase(name);
}

void SimulatedFiles::flush_directory() {
  count_change();
  if (!ignores_flushes) flushed_names_ = names_;
}

void SimulatedFiles::cut_power(Random& random) {
  const double keep_probability = random.draw_element({0.0, 0.5, 0.9});
  Names names = flushed_names_;
  for (const auto& [name, content] : flushed_names_) {
    if (!names_.contains(name) && random.draw_chance(keep_probability)) names.erase(name);
  }
  for (const auto& [name, content] : names_) {
    if (random.draw_chance(keep_probability)) names[name] = content;
  }
  names_.clear();
  for (const auto& [name, content] : names) {
    const std::vector<std::uint8_t>& current = content->current;
    std::vector<std::uint8_t> bytes = content->flushed;
    if (random.draw_chance(keep_probability)) bytes.resize(current.size());
    const std::size_t byte_count = std::min(bytes.size(), current.size());
    for (std::size_t offset = 0; offset < byte_count; offset += kSectorBytes) {
      if (!random.draw_chance(keep_probability)) continue;
      std::copy_n(&current[offset], std::min(kSectorBytes, byte_count - offset), &bytes[offset]);
    }
    names_[name] = std::make_shared<Content>(Content{bytes, bytes});
  }
  flushed_names_ = names_;
}

SimulatedFiles SimulatedFiles::copy_flushed_files() const {
  SimulatedFiles copy(directory_id_);
  for (const auto& [name, content] : flushed_names_) {
    copy.names_[name] = std::make_shared<Content>(Content{content->flushed, content->flushed});
  }
  copy.flushed_names_ = copy.names_;
  return copy;
}

SimulatedFiles::Content& SimulatedFiles::get_content(const std::string& name) const {
  const auto found = names_.find(name);
  if (found != names_.end()) return *found->second;
  throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory), name);
}

void SimulatedFiles::count_change() {
  if (observe_change) observe_change();
  if (remaining_change_count && (*remaining_change_count)-- == 0) throw Interruption{};
}

void SimulatedDisk::submit_request(disk::WriteRequest request) {
  if (requests_.empty()) {
    scheduler_.schedule_after(random_.draw_between(50us, max_latency),
                              [this] { execute_requests(); });
  }
  requests_.push_back(std::move(request));
  if (!reports_early_) return;
  results_.resize(results_.size() + requests_.size() - reported_count_);
  reported_count_ = requests_.size();
  scheduler_.schedule_after(50us, [this] { process_.wake(); });
}

void SimulatedDisk::execute_requests() {
  if (is_stopped_ || !process_.is_alive()) return;
  if (scheduler_.get_time() < stall_end_) {
    return scheduler_.schedule_after(5ms, [this] { execute_requests(); });
  }
  const std::vector<disk::WriteResult> results =
      writer_.execute_requests(std::exchange(requests_, {}));
  results_.insert(results_.end(), results.data() + std::exchange(reported_count_, 0),
                  results.data() + results.size());
  reports_early_ = false;
  process_.wake();
}

void SimulatedDisk::stop() {
  if (std::exchange(is_stopped_, true) || scheduler_.get_time() < stall_end_) return;
  files_.remaining_change_count = random_.draw_between(0, 8);
  try {
    writer_.execute_requests(requests_);
  } catch (const SimulatedFiles::Interruption&) {
    // The process has ended there.
  }
  files_.remaining_change_count.reset();
}

void SimulatedDisk::stall(Duration duration, bool reports_success) {
  stall_end_ = scheduler_.get_time() + duration;
  reports_early_ = reports_success;
}

SimulatedDisk& SimulatedDisks::attach_process(std::size_t index, Process& process) {
  if (holders_.contains(index)) holders_[index]->stop();
  holders_[index] = &disks_.emplace_back(scheduler_, process, get_files(index));
  return *holders_[index];
}

}  // namespace chainkeeper::simulation
