# A detector that a reload added blocked an innocent subscriber

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** A subscriber with many open UDP flows was blocked just after the reload.
- **Cause:** The next datagram of each flow was an attempt, and needed no answer within 3 s.
- **Fix:** For one idle timeout, an added detector takes no target from UDP timeouts and unmapped ports. It knows that
  it was added because the new `Function::process_partition_start` did not run. The first packet's sequence cannot
  tell, because commands have sequences too.
- **Test:** `scan_detector_test.test_added_detector_spares_older_udp_flows`.
- **Rerun:** The original script was lost; the test uses real processes.
- **Cost:** An added detector finds UDP scans only by their ICMP errors for its first five minutes.
