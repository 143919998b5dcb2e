//! The sans-I/O node: admission, dissemination and the picture.
