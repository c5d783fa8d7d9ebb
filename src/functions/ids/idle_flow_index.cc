#include "idle_flow_index.h"

#include <array>

namespace chainkeeper::ids {
namespace {

constexpr std::array kReclaimedResources{Resource::kBufferBytes, Resource::kUnacknowledgedBytes};

}  // namespace

IdleFlowIndex::IdleFlowIndex(TableSetup& setup, const FlowKeyTable<Flow>& flows)
    : entries_(setup, "buffered_flows"),
      queues_(setup, "idle_flow_queues"),
      completion_flags_(setup, "idle_flow_index_flags") {
  entries_.set_expiry_handler([this, &flows](const Row& entry, Context& /*context*/) {
    const Flow* flow = flows.peek(entry.get_key());
    if (flow != nullptr && flow->has_reclaimable_buffers()) enqueue_flow(entry, *flow);
  });
}

void IdleFlowIndex::record_activity(const FlowKey& key, Time now) {
  if (const Row entry = entries_.find(key)) {
    dequeue_flow(entry);
    entry.set_deadline(now + kMinReclaimedIdleTime);
  } else {
    entries_.insert(key, now + kMinReclaimedIdleTime);
  }
}

void IdleFlowIndex::erase_flow(const FlowKey& key) {
  if (const Row entry = entries_.find(key)) {
    dequeue_flow(entry);
    entry.erase();
  }
}

std::optional<FlowKey> IdleFlowIndex::pop_flow(const QuotaTable::AccountKey& account,
                                               Resource resource) {
  const std::optional<FlowKey> key = queues_.find_first_owner(account);
  if (key) {
    const Allocation allocation = *entries_.peek(*key);
    queues_.remove_owner(QuotaTable::make_keys(*key, allocation.get_pool(), resource),
                         allocation.id);
  }
  return key;
}

void IdleFlowIndex::enqueue_flow(const Row& entry, const Flow& flow) {
  const FlowKey key = entry.get_key();
  *entry = flow.allocation;
  entry.set_deadline(kNever);
  for (const Resource resource : kReclaimedResources) {
    if (!flow.has_reclaimable_buffers(resource)) continue;
    queues_.append_owner(QuotaTable::make_keys(key, entry->get_pool(), resource), entry->id, key,
                         flow.has_large_buffers());
  }
}

void IdleFlowIndex::dequeue_flow(const Row& entry) {
  if (entry->id == 0) return;
  for (const Resource resource : kReclaimedResources) {
    queues_.remove_owner(QuotaTable::make_keys(entry.get_key(), entry->get_pool(), resource),
                         entry->id);
  }
  *entry = {};
}

}  // namespace chainkeeper::ids
