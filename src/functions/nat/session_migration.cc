#include "session_migration.h"

#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

#include "chainkeeper/blob_table.h"
#include "session_table.h"

namespace chainkeeper::nat {
namespace {

// Returns the ID of the first entry with an identity, or 0. An entry has 200 bytes that start with
// the ID, the identity, a NUL, its plans with their length bytes, and a NUL.
std::uint64_t find_open_session_id(std::string_view history) {
  constexpr std::size_t kFixedBytes = 200;
  while (history.size() > kFixedBytes) {
    if (history[kFixedBytes] != 0)
      return load_unaligned<std::uint64_t>(get_text_bytes(history).data());
    std::size_t offset = kFixedBytes + 1;
    while (history.at(offset) != 0) offset += 1 + static_cast<std::uint8_t>(history[offset]);
    history.remove_prefix(offset + 1);
  }
  return 0;
}

}  // namespace

void import_session_owners(SavedTables& partition) {
  const BlobTable<HostId> identities(partition, "session_identities");
  const BlobTable<HostId> histories(partition, "session_histories");
  SessionTable::OwnerTable owners(partition, SessionTable::kOwnerTableName);
  std::vector<char> identity;
  std::vector<char> history;
  partition.visit_rows("sessions", [&](ByteView key, ByteView value) {
    const auto subscriber = load_unaligned<HostId>(key.data());
    identities.read(subscriber, identity);
    if (identity.empty()) return;
    histories.read(subscriber, history);
    // The row has the ID only if its session is older than the histories.
    const std::uint64_t id = history.empty()
                                 ? load_unaligned<std::uint64_t>(value.data())
                                 : find_open_session_id({history.data(), history.size()});
    *owners.insert(subscriber) = SessionOwner::import_session(id, Json::parse(identity));
  });
}

void erase_session_owners(SavedTables& partition) {
  const auto erase_rows = [](auto table) {
    table.visit_rows_if([](const auto&) { return true; }, [](auto row) { row.erase(); });
  };
  erase_rows(SessionTable::OwnerTable(partition, SessionTable::kOwnerTableName));
  // Any further request must be able to name the owner again.
  erase_rows(Table<HostId, RequestHistory>(partition, SessionTable::kHistoryTableName));
}

}  // namespace chainkeeper::nat
