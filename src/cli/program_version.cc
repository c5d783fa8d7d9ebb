#include "cli/program_version.h"

#include <link.h>

#include "chainkeeper/bytes.h"

namespace chainkeeper {
namespace {

// Visits only the first object, which is the executable. Its notes hold the linker's build ID.
int hash_notes(dl_phdr_info* object, std::size_t /*info_byte_count*/, void* result) {
  auto& hash = *static_cast<std::uint64_t*>(result);
  for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (header.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as integers.
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(object->dlpi_addr + header.p_vaddr);
    hash = hash_bytes({bytes, header.p_memsz}, hash);
  }
  return 1;
}

}  // namespace

ProgramVersion get_program_version() {
  std::uint64_t hash = 0;
  dl_iterate_phdr(hash_notes, &hash);
  return {CHAINKEEPER_VERSION, BuildId{hash}, get_program_protocols()};
}

std::string to_string(const ProgramVersion& version) {
  return fmt::format("{} build {}", version.release, to_string(version.build));
}

}  // namespace chainkeeper
