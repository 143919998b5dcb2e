//! The sans-I/O model of the radio channel.
