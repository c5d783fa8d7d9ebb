# Checks after the work on the mesh

The source was that of 5635563f unless a row names another. The machine was busy with builds.

| Check | Result |
| --- | --- |
| 20,000 new simulator seeds, from all ranges | No wrong answer. Five exceeded a time limit of a partial fault: 308001261, 408001387, 408001764, 408001771 and 458001010 |
| 20,000 others at 0ca72181 | Likewise five. 307000089 and 427001792 waited for over 5 s |
| The whole fault matrix at 2fe6142b | 194 of 201. Five cases [lose packets](bugs/long-stall-expires-packets.md), as at 4a32e421. `gateway-stores-reverse` and `leader-slow_uplink` exceeded a time limit at a load average of 100, and passed on a quieter machine, once and four times |
| Random schedules of faults with a record of the clients, seeds 11 to 15 | No wrong translation, count, look-up or order. Two seeds passed. The others lost packets that had waited in a paused or cut gateway until their session's end, as 4a32e421 does, exceeded 1 s in a gateway's cut, or showed the known false `unavailable` |
| The same at 0ca72181 | Also one delay of 5.3 s during a backup, which did not recur |
| The scripts of earlier bugs at 254f192e | All starred cases pass, and 175 of the 178 fixed ones. The other three need an emulator or an old program |
| Upgrades from 0.2.0 | Six after a crash and two under traffic passed |
