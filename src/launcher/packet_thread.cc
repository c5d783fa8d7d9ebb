#include "launcher/packet_thread.h"
#include "base/host_memory.h"

#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <system_error>
#include <thread>

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>

#include "base/parallel.h"
#include "chainkeeper/config.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

#ifndef CHAINKEEPER_SANITIZE

constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20U;
// The touched pages exceed the used ones by a quarter, within these bounds. That covers the growth
// of tables, and the backlog of a failover.
constexpr std::size_t kMinReserveBytes = 2 * kHugePageBytes;
constexpr std::size_t kMaxReserveBytes = std::size_t{128} << 20U;

// An address range that jemalloc consumes from its start, and never returns.
struct HeapRange {
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  std::atomic<std::uintptr_t> used_end = 0;
};

constinit HeapRange heap_range;

std::uintptr_t align_up(std::uintptr_t address, std::size_t alignment) {
  return (address + alignment - 1) / alignment * alignment;
}

void* allocate_extent(extent_hooks_t* /*hooks*/, void* required_address, std::size_t byte_count,
                      std::size_t alignment, bool* is_zeroed, bool* is_committed,
                      unsigned /*arena*/) {
  if (required_address != nullptr) return nullptr;
  std::uintptr_t used_end = heap_range.used_end;
  std::uintptr_t address = 0;
  do {
    address = align_up(used_end, alignment);
    if (address > heap_range.end || byte_count > heap_range.end - address) return nullptr;
  } while (!heap_range.used_end.compare_exchange_weak(used_end, address + byte_count));
  heap_range.used_end.notify_one();
  *is_zeroed = *is_committed = true;
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr)
}

// Unlike MADV_POPULATE_WRITE, a fault does not hold the lock of the whole address space. A page may
// be in use by now, so the write must change nothing. Compilers turn an addition of 0 into a read.
void touch_pages(std::uintptr_t start, std::uintptr_t end) {
  for (std::uintptr_t address = start; address < end; address += kPageBytes) {
    int zero = 0;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    std::atomic_ref(*reinterpret_cast<int*>(address)).compare_exchange_strong(zero, 0);
  }
}

[[noreturn]] void prefault_pages() {
  // The threads of many nodes may share a CPU with the controller. Linux applies this per thread.
  setpriority(PRIO_PROCESS, 0, PRIO_MAX - 1);
  for (std::uintptr_t touched_end = heap_range.start;;) {
    const std::uintptr_t used_end = heap_range.used_end;
    const std::size_t reserve_byte_count =
        std::clamp((used_end - heap_range.start) / 4, kMinReserveBytes, kMaxReserveBytes);
    // Pages that the allocator has overtaken are touched by their user.
    touched_end = std::max(touched_end, used_end / kHugePageBytes * kHugePageBytes);
    if (touched_end >= std::min(used_end + reserve_byte_count, heap_range.end)) {
      heap_range.used_end.wait(used_end);
      continue;
    }
    touch_pages(touched_end, touched_end + kHugePageBytes);
    touched_end += kHugePageBytes;
  }
}

template <typename Value>
void control_allocator(const std::string& name, Value value, unsigned* result = nullptr) {
  std::size_t result_byte_count = sizeof(unsigned);
  // NOLINTNEXTLINE(bugprone-sizeof-expression): a value may be a pointer.
  constexpr std::size_t kValueBytes = sizeof(Value);
  const int error = mallctl(name.c_str(), result, result != nullptr ? &result_byte_count : nullptr,
                            static_cast<void*>(&value), kValueBytes);
  if (error != 0) throw std::system_error(error, std::generic_category(), name);
}

unsigned create_prefaulted_arena() {
  const std::size_t byte_count = get_host_memory_byte_count();
  void* range = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check_system_call(range == MAP_FAILED ? -1 : 0, "cannot reserve address space for the heap");
  madvise(range, byte_count, MADV_HUGEPAGE);
  heap_range.used_end = heap_range.start =
      align_up(reinterpret_cast<std::uintptr_t>(range), kHugePageBytes);
  heap_range.end =
      (reinterpret_cast<std::uintptr_t>(range) + byte_count) / kHugePageBytes * kHugePageBytes;

  // A hook returns false for success. Without the other hooks, jemalloc keeps freed pages.
  static extent_hooks_t hooks{.alloc = allocate_extent,
                              .split = [](auto...) { return false; },
                              .merge = [](auto...) { return false; }};
  unsigned arena = 0;
  control_allocator("arenas.create", &hooks, &arena);
  // The pages stay resident. But only the decay merges small free extents, and lets small
  // allocations split large ones; without it, each range of sizes keeps its own peak.
  control_allocator(fmt::format("arena.{}.dirty_decay_ms", arena), ssize_t{1000});
  control_allocator(fmt::format("arena.{}.retain_grow_limit", arena), kHugePageBytes);
  std::thread(prefault_pages).detach();
  return arena;
}

#endif

}  // namespace

void pin_pool_thread(std::size_t index, std::size_t thread_count) {
  const std::vector<std::uint32_t> cpus = list_usable_cpus();
  if (cpus.size() == thread_count) pin_thread({cpus[index]});
}

void pin_thread(const std::vector<std::uint32_t>& cpus) {
  cpu_set_t mask{};
  for (const std::uint32_t cpu : cpus) CPU_SET(cpu, &mask);
  if (sched_setaffinity(0, sizeof(mask), &mask) != 0) {
    throw InputError(fmt::format("this process cannot run on CPU {}", fmt::join(cpus, ", ")));
  }
}

void demote_thread(const std::vector<std::uint32_t>& cpus) {
  constexpr int kNiceIncrement = 10;  // Leaves it a tenth of a busy CPU.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceIncrement);
  pin_thread(cpus);
}

void use_prefaulted_heap() {
#ifndef CHAINKEEPER_SANITIZE  // The sanitizers replace the allocator.
  static const unsigned arena = create_prefaulted_arena();
  control_allocator("thread.arena", arena);
#endif
}

void prefault_heap([[maybe_unused]] std::size_t byte_count) {
#ifndef CHAINKEEPER_SANITIZE
  const std::uintptr_t start = heap_range.used_end;
  if (byte_count > heap_range.end - start) {
    throw InputError(
        fmt::format("cannot prefault {} bytes: the machine has less memory", byte_count));
  }
  touch_pages(start, start + byte_count);
#endif
}

std::uint64_t get_thread_heap_byte_count() {
  std::uint64_t allocated_count = 0;
  std::uint64_t freed_count = 0;
#ifndef CHAINKEEPER_SANITIZE
  std::size_t value_byte_count = sizeof(std::uint64_t);
  mallctl("thread.allocated", &allocated_count, &value_byte_count, nullptr, 0);
  mallctl("thread.deallocated", &freed_count, &value_byte_count, nullptr, 0);
#endif
  // A thread can free what another one allocated.
  return allocated_count - std::min(allocated_count, freed_count);
}

}  // namespace chainkeeper
