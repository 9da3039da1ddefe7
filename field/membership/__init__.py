"""Nodes join, move and leave without putting a payment at risk."""
