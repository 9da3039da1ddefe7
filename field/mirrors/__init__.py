"""A mirror answers only from the true history, and its copy serves a recovery."""
