"""Banks and an operator that use the service and write down all that they send and get."""
