#include "interned_blobs.h"

#include <cstring>

#include <xxhash.h>

namespace chainkeeper::ids {

InternedBlobs::Index InternedBlobs::add_reference(ByteView bytes) {
  if (bytes.empty() || bytes.size() > sizeof(Entry::bytes)) return kNoIndex;
  const Index index = 1 + XXH3_64bits(bytes.data(), bytes.size()) % UINT8_MAX;
  if (const Entry* entry = entries_.peek(index)) {
    if (get_text({entry->bytes.data(), entry->byte_count}) != get_text(bytes)) return kNoIndex;
    ++entries_.find(index)->reference_count;
    return index;
  }
  Entry& entry = *entries_.insert(index);
  entry.reference_count = 1;
  entry.byte_count = bytes.size();
  std::memcpy(entry.bytes.data(), bytes.data(), bytes.size());
  return index;
}

void InternedBlobs::remove_reference(Index index) {
  const auto entry = entries_.find(index);
  if (--entry->reference_count == 0) entry.erase();
}

}  // namespace chainkeeper::ids
