// Selects the queue of a TUN device by a packet's addresses. The kernel's own hash includes the
// ports, except for a fragment, so it would divide one flow between two queues.
#include <linux/bpf.h>

#include <bpf/bpf_helpers.h>

SEC("socket")
int select_queue(struct __sk_buff* packet) {
  __u8 first_byte = 0;
  __u32 words[8] = {0};
  bpf_skb_load_bytes(packet, 0, &first_byte, 1);
  if (first_byte >> 4 == 6) {
    bpf_skb_load_bytes(packet, 8, words, 32);
  } else {
    bpf_skb_load_bytes(packet, 12, words, 8);
  }
  __u64 hash = 0;
  for (int index = 0; index < 8; ++index) hash = (hash ^ words[index]) * 0x9e3779b97f4a7c15ULL;
  return hash >> 48;
}
