"""A hold ends once, and as both banks were told. A group is applied whole, and a return once."""
