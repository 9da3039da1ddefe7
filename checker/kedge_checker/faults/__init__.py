"""Faults for a local cluster of real processes, all within the promised fault model."""
