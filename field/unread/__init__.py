"""A read that fails, or is late, changes no verdict but into a refusal, and deletes nothing."""
