"""A payment is made once, however often it is sent."""
