"""A mirror answers only from the true history."""
