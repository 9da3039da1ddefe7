# A gateway kept the connection of a caller that stopped reading

**Found by** a model, reading the gateway.

**How it showed.** A caller sent requests and read no reply. Its connection stayed, and held one of the gateway's 900 places.

**Cause.** The gateway limited the time to read a request, but not to write a reply.

**Fix.** It has the kernel end a connection whose other end has taken nothing for 30 s, as a node does.

**Cost.** A caller that is paused for longer in the middle of a reply must send its message again.

**Test.** `field/gateway/test_unread_replies.py`.
