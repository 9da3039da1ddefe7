"""`kedge lost` lists all that a returning machine alone holds, or says why it cannot."""
