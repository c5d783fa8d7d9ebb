// Redirects the gateway's frames to its AF_XDP sockets, with their arrival time in their first
// eight bytes, and passes all others to the kernel.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>
#include <stdbool.h>

#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "xdp_settings.h"

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct XdpSettings);
} settings SEC(".maps");

// An IPv4 address is in its IPv4-mapped form.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 4096);
  __type(key, struct in6_addr);
  __type(value, __u8);
} host_addresses SEC(".maps");

// By receive queue.
struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __uint(max_entries, 1024);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

static __always_inline bool is_tunnel_frame(const struct ethhdr* ethernet, const void* end,
                                            const struct XdpSettings* device) {
  const struct iphdr* ip = (const void*)(ethernet + 1);
  const struct udphdr* udp = (const void*)(ip + 1);
  const __be16 fragment_mask = bpf_htons(0x3fff);
  return (const void*)(udp + 1) <= end && ethernet->h_proto == bpf_htons(ETH_P_IP) &&
         ip->version == 4 && ip->ihl == 5 && (ip->frag_off & fragment_mask) == 0 &&
         ip->protocol == IPPROTO_UDP && ip->daddr == device->tunnel_ip &&
         udp->dest == device->tunnel_port;
}

// Returns whether the frame has an IP packet that a router would forward.
static __always_inline bool is_transit_frame(const struct ethhdr* ethernet, const void* end,
                                             const struct XdpSettings* device) {
  const struct iphdr* ipv4 = (const void*)(ethernet + 1);
  const struct ipv6hdr* ipv6 = (const void*)(ethernet + 1);
  struct in6_addr destination = {};
  if (ethernet->h_proto == bpf_htons(ETH_P_IP) && (const void*)(ipv4 + 1) <= end) {
    destination.s6_addr32[2] = bpf_htonl(0xffff);
    destination.s6_addr32[3] = ipv4->daddr;
  } else if (ethernet->h_proto == bpf_htons(ETH_P_IPV6) && (const void*)(ipv6 + 1) <= end) {
    destination = ipv6->daddr;
  } else {
    return false;
  }
  return !device->host_suffixes[destination.s6_addr[15]] ||
         !bpf_map_lookup_elem(&host_addresses, &destination);
}

SEC("xdp")
int filter_frame(struct xdp_md* context) {
  struct ethhdr* ethernet = (void*)(long)context->data;
  const void* end = (const void*)(long)context->data_end;
  const __u32 key = 0;
  const struct XdpSettings* device = bpf_map_lookup_elem(&settings, &key);
  if (!device || (const void*)(ethernet + 1) > end) return XDP_PASS;
  // This excludes broadcast and multicast, and a frame for another gateway that a switch floods.
  for (int index = 0; index < ETH_ALEN; ++index) {
    if (ethernet->h_dest[index] != device->device_mac[index]) return XDP_PASS;
  }
  const bool is_for_gateway = device->tunnel_port != 0 ? is_tunnel_frame(ethernet, end, device)
                                                       : is_transit_frame(ethernet, end, device);
  if (!is_for_gateway) return XDP_PASS;
  // Not every driver has room for metadata, and the gateway no longer needs the two addresses.
  const __u64 arrival_time = bpf_ktime_get_ns();
  __builtin_memcpy(ethernet, &arrival_time, sizeof(arrival_time));
  return bpf_redirect_map(&sockets, context->rx_queue_index, XDP_DROP);
}
