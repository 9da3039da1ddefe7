"""What is called archived can be had from the archive alone."""
