"""Payments flow while enough nodes are well and reach each other."""
