"""Old disks and ended identities acknowledge nothing false."""
