# F940: import kept `1 234,5` and `,5` as text

**Found by** an independent test of import.

**How it showed.** Import exited with 0, and no range found those files.

**Cause.** Thousands could be grouped by a point, a comma or a no-break space, but not by the plain space of a format such as `# ##0,00`. A number had to begin with a digit or a sign.

**Fix.** With a fraction, such a cell has one meaning, and is read like any other number. `12 345` could be a telephone number, so it stays text, and is refused if its column has numbers.
A second test found that `0.125` and `1,234.5` didn't count as numbers there.

**Tests.** `a_number_with_spaces_or_no_leading_zero_is_converted_or_refused`.

**Cost.** A manifest that has both `12 345` and `300` in one column needs `--verbatim`.
