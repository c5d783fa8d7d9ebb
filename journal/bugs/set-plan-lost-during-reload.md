# `set-plan` confirmed plans that nothing stored

- **Found by:** an independent model-run test of the control plane.
- **Symptom:** While a reload added the rate limiter, up to half of the commands exited 0 and left no row.
- **Cause:** etcd names the new chain before the partitions run it. Every function ignored a command for another ID, and
  an outcome without actions meant success.
- **Fix:** The receiver marks a command with `kAcceptCommand`. Without that mark the outcome is a drop with the reason
  `absent_function`, and the command repeats until its timeout. An exception in the complete phase of a command or a
  release now marks its outcome too.
- **Test:** `ReloadTest.CommandForAFunctionOutsideTheChainIsRefused`.
- **Rerun:** The script passes.
- **Cost:** One action per command; the numbers of action kinds changed.
