# After a library update and a power cut, the cluster neither forwards nor saves

**Found by** an independent model-run test of plain use.

**Symptom.** An update changed libmagic's database on all hosts. After the next power cut every instance refused to load the IDS, and the planned stop that `status` advised needs an instance.

**Cause.** The description kept the libraries of the first load for the cluster's life.

**Fix.** The controller erases them once every instance of the segment has refused them for 10 s, and no partition's leader has a warm one. The next load then sets them, as the first did.
The delay keeps one updated host that starts early from excluding all others. If that happens anyway, stopping its instances reverses it.

**Test.** `library_version_test.test_adopts_new_libraries_once_no_instance_has_the_earlier_ones`.

**Cost.** Such a restart takes 10 s longer. If the store nodes survived, a batch can run again with other libraries; its shard notices a difference, and the partition then needs `recover`.
