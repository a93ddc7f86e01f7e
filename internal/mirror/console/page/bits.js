/** Reads one bit of a set of links, as atob gives it. @param {string} bits @param {number} link */
export const bit = (bits, link) => (bits.charCodeAt(link >> 3) >> (link & 7)) & 1;
