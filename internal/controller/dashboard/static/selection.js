// The selected tenant or cell, which the URL's fragment holds.

// Returns {tenant, cell}. Each is null unless it is selected.
export function getSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return { tenant: parameters.get("tenant"), cell: parameters.get("cell") };
}

export const formatSelection = (selection) => `#${new URLSearchParams(selection)}`;
