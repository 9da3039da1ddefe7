"""Each business date closes once, with what its transactions add up to, and a bank can prove it."""
