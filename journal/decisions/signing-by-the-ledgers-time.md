# A client signs by the ledger's time where that cannot pay twice

Wrong clocks put the ledger's time anywhere, and it never goes back. A bank must then date its orders by it. But the bank's own clock was what kept an intruder from two things.

**Orders for the future.** A replica says that it is next year. So a client goes beyond its clock only as far as a block that most keepers hold, and asks them itself. Their clocks or limits would not do:
those can go back, and the order would then be for the future. The date stands still for the five minutes that it is used, since a ledger that is ahead runs slowly, or not at all in an outage.

**A forgotten id.** He holds the time back, which looks just like slow replicas. He books a payment that is dated so, loses the reply, and moves the time on in steps of an hour until the id is forgotten. The retry is signed
afresh, and pays again. The model in `crates/wire/src/dating/model.rs` finds this, and the same with keepers whose clocks are ahead. Sound nodes are safe, since one leap counts as an hour.

| option | why not |
| --- | --- |
| The leader dates by the keepers' clocks if the replicas' are slow | Three fast keepers would then move the time a year. |
| Follow only by a share of `forget_ids_after` | It shortens the promised memory by that share. |
| Keepers limit how fast the counted time may catch up | Safety would rest on their timers, each restart would refill the allowance, and they judge repeats by dates, not by the counted time. |
| Orders carry the bank's clock too, and an id's age counts from the later time | This is the whole answer. It needs a new format for orders and for the lists' marks, and a bound on a bank whose clock is a century ahead. It is not built. |
| **Follow only if most keepers say that no id is forgotten, or if the write has no id that could pay again** | Chosen. A forgotten UUIDv7 is refused, and channels and changes have their own memory. Forgetting is off by default. |

**What is left.** With `forget_ids_after`, other ids need the ledger's time near the bank's clock, or `--sign-ahead`. And the model shows one way to pay twice: an intruder holds the time back for longer than
the memory while ids are kept, lets it catch up, and the operators then turn forgetting on before the bank's retry. The manual therefore says that ages go by the ledger's dates. The fourth option would end both.

An order that is held back dies by the ledger's time. An intruder could always hold that still, but banks were then refused after ten minutes. Now they pay on, and the status and their results show the wrong time.
