# A short stall blocked an innocent source

- **Found by:** an independent model-run test of 57023be.
- **Symptom:** With `attempt_timeout = "1s"`, a stall of 1.7 s gave a `scan` event and a block.
- **Cause:** If no packet was stamped during a stall, the leader reported it only from 2 s on, which assumed the default
  `attempt_timeout`. With that default, a shorter stall still counted against answers that take over 2 s.
- **Fix:** From 250 ms on, the next packet's stamp carries the delay, and the detector applies its own settings to it. The pending
  delay is replicated. It expires after four times its length, because the grace period of a longer timeout covers it.
- **On the way:** A lower limit for the loss would excuse real scans after each short stall (`IdleScanTest.ShortStallExcusesNoScan`).
  The whole delay of a cut-off gateway would lend tokens to a subscriber of another one, so only the time since the partition's last
  packet counts.
- **Test:** `IdleStallTest`.
- **Rerun:** On real processes with two gateways, 122c68b blocks the source and the fix does not.
- **Cost:** Protocol 6, with 16 B more per `GatewayEntry`. The subscriber of that one packet can borrow tokens for the delay, as in the stall.
- **Other constants:** The detector waits for at least 250 ms after a timeout, and until 1.25 s after the attempt. The cluster does not
  report a gateway that holds packets for under 1 s while another one forwards, nor a wait of under 750 ms in another subscriber's
  partition, until those packets leave. If such a wait and the round trip together exceed the detector's wait, the source is blocked until
  its answers arrive. That takes a round trip of over 250 ms with `attempt_timeout = "1s"`, and of over 2.75 s by default.
