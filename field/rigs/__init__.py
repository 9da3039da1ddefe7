"""What the process tests share: real services, and the faults that they are put through."""
