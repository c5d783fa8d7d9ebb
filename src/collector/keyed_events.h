// Finds the events of an address or a subscriber without reading the others.
#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "chainkeeper/table.h"
#include "collector/archive_catalog.h"
#include "collector/event_key.h"
#include "collector/port_history.h"

namespace chainkeeper {

// `file_header` is the first line of the event's file.
using KeyedEventVisitor = std::function<void(std::string_view line, const Json& file_header)>;

// Calls `visit` with each event that matches one of `keys` and has a timestamp in `range`, in the
// order of each directory's files. An event that is in several files is visited for each. Throws
// InputError for a damaged file. If there are `key_ranges`, each key matches only within its own.
void visit_keyed_events(const ArchiveCatalog& catalog, const std::vector<EventKey>& keys,
                        const TimeInterval& range, const KeyedEventVisitor& visit,
                        std::span<const TimeInterval> key_ranges = {});

}  // namespace chainkeeper
