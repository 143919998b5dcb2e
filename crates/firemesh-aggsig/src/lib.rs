//! A synchronized aggregate signature on BLS12-381.
