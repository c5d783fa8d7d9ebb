// Keeps the operating system from stalling a thread that forwards packets.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace chainkeeper {

// Restricts the calling thread, and the threads and processes that it starts later, to `cpus`.
// Throws InputError if none of them is usable.
void pin_thread(const std::vector<std::uint32_t>& cpus);

// Gives the calling thread, which has `index` in a pool of `thread_count`, a CPU of its own if the
// pool has exactly one usable CPU for each thread.
void pin_pool_thread(std::size_t index, std::size_t thread_count);

// Lowers the priority of the calling thread, and lets it use `cpus`. Otherwise it would take half
// of the CPU to which its parent is pinned.
void demote_thread(const std::vector<std::uint32_t>& cpus);

// Makes the calling thread allocate from a heap whose pages a background thread has already
// touched. The first touch of a huge page takes up to 20 ms in a virtual machine. The heap never
// shrinks. Call this before pin_thread, so that the background thread gets another CPU.
void use_prefaulted_heap();

// Touches the next `byte_count` bytes of that heap in the calling thread, with half of its CPU. On
// some hosts a first touch stalls the other virtual CPUs too, so do this before traffic starts.
void prefault_heap(std::size_t byte_count);

// Returns the bytes that the calling thread has allocated and not freed, or 0 with a sanitizer.
// Unlike the resident size, this shows a leak within the touched pages.
std::uint64_t get_thread_heap_byte_count();

}  // namespace chainkeeper
