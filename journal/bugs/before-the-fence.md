# What a recovery found out too late, or misjudged

| what happened | cause | fix |
| --- | --- | --- |
| A recovery closed a healthy service, and then a replica could not take the new certificate or erase the old key. | They were mounted secrets, and the look tried only the data directory. | The look tries both. |
| The same, where one new replica was cut off from the others. | Only the operator's links were tried. | Each new replica shakes hands with the others and with the log's holder. One call for each pair lets the command go on once enough links work, with no wait for a dead one. |
| `sites_needed` fell where a site had only spares. | Spares were not counted, since nobody knew whether a leader could reach them. | They count, now that their links are tried. |
| An approved run removed spares that its dry run had kept. | The plan did not name them. | It gives each a site, and the run removes no spare that has one. A new field would have changed the plan's hash. |
| An overwritten archive passed for an empty one, and its names for history. | A search that found nothing reported no fault of the marker. | Such an archive is unread, and only files with a sound head count as history. |
| A recovery that was practised on images made good disks accept a loss. | Its opening in the archive passed for a lost successor. | A successor that claims no loss would be recorded on those disks. If it is not, and shows no payment, it is passed over. |
| A stranger's opening, copied into the archive, blocked a recovery. | Only an import's was passed over. | So is one that replaced the operators. One that has paid [needs keepers](../decisions/what-needs-keepers.md). |
| A recovery waited 15 s for a silent machine of an identity that it passed over. | It waited for every such fence. | It waits for the live ones. If too few are left, nothing shows that the identity cannot open, so it still refuses, as any recovery does that loses its disks midway. |
| Every bank halted after a new plan for an identity that a killed, lossy run had published. | The plan was for that identity, and said nothing of the step to it. | It is made for the identity that the banks hold, and supersedes the first. |
