"""A read is true and final, or is refused."""
