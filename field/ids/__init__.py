"""A payment id pays once, whatever befalls the nodes and the files in which they look it up."""
