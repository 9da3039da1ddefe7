"""The manual is short and true: its commands run, and what it names exists."""
