# Twelve flooders on a full uplink make bystanders wait 10 s

**Found by** an independent model-run check of recorded requests.

**Symptom.** At twice the rate of the gateway's link, a fifth of the bystanders' packets waited over 1 s, and some timed out.

**Cause.** A full link delivers in bursts. The detector excused the growth in each gap, so the overload counted as a stall and left in the order of arrival.
Frames also waited for the link's window after the queue had released them.

**Fix.** A load above the earlier one is an overload whatever the gaps, and so is a rising minimum of the backlog. A packet leaves the queue only with the uplink's credit,
and the leader's stamp times keep the link's own queue short. See [the design](../overload-credits.md).

**Test.** `BottleneckTest`, with the uplink as the bottleneck, and `OverloadDetectorTest`.

**Cost.** A load that rises by a quarter during a stall of under 0.5 s drains in the fair order.
