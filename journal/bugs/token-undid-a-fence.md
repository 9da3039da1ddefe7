# An image from a clean stop undid the fence of a whole site

**Found by** a model, reading a fix of ours that had weakened a property in `lone_sites.rs`. No release had it.

**How it showed.** A site had two nodes, of which one was down, as was another site. The other was stopped cleanly, and its machine imaged. A recovery then fenced both sites, while the old leader was cut off. The image was put back, and the old leader acknowledged payments under the ended identity.

**Cause.** To end a [wait](restarts-that-closed-the-service.md#waits-that-cannot-be-ended-safely), we had let the last running node of any site return on the token of its stop. The image holds that token.

**Fix.** Only a node that is a site by itself returns on its token. Any other needs a witness in its site, or enough other sites.

**Tried and dropped.** Having the recovery heed the token only changes what it says. It must still go ahead in a disaster, and then nothing stops the old leader.

**Cost.** The wait is back, and is among the limits. `lone_sites.rs` shows that no rule avoids it: whenever the node waits, its machine and its leader are just as some fence and an image leave them.

**Tests.** `test_an_image_from_a_clean_stop_does_not_undo_the_fence_of_a_larger_site`, in `field/rollbacks/test_old_services.py`, and the last two in `model/lone_sites.rs`.
