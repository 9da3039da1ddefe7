# Keepers hear each other's clocks before they take a block

A clock cannot be judged again later, so a block that one keeper holds is as good as accepted: fellows fetch it, a start loads it, and a recovery cannot tell that it was never acknowledged.

| option | why not |
| --- | --- |
| Check the time on every path | A recovery would have to drop a block for its time, and that block may have been acknowledged while the clocks read otherwise. |
| Fetch a waiting block only if a majority holds it | One slow keeper stops payments once another has died. A recovery still takes the one fast keeper's log. |
| A majority's signed limits travel with the block | It works, but needs a signature in every answer, a check in every delivery, and a rule for how old a limit may be, or an intruder replays one from a day when the clocks were wrong. |
| **Each keeper hears its fellows' limits** | Chosen. Keepers greet each other twice a second anyway, over connections that prove their keys, and none counts until it has heard a majority. Nothing is signed or stored. |

A fellow's last limit is kept after it falls silent, and runs on. So one slow keeper holds nothing back when others die, or when the keepers are cut off from each other. A dead keeper's wrong clock
also still counts as one of the wrong ones.

With two of five keepers dead, and the slow one started since, that one cannot tell itself from the only right one. The time then goes on at the ledger's pace, and [falls behind](../bugs/two-slow-keepers-hold-the-time-back.md).
