// Builds and updates DOM trees. Strings only ever become text nodes or attribute values.

const svgNamespace = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value !== undefined) element.setAttribute(name, value === true ? "" : value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

// createElement("p", {class: "note"}, "text", child). Children may be nested arrays; false and "" are skipped.
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(svgNamespace, tag), attributes, children);
}

export const getElement = (id) => document.getElementById(id);

// Resolves when the dialog has closed. The close event of its previous use can arrive after it has opened again, and that use then never resolves.
export function showDialog(dialog) {
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => dialog.open || resolve()));
}

// Makes the children of parent equal to nodes. It keeps the existing nodes where it can, so that a refresh preserves
// focus, scroll position, text selection and a click in progress. A node with data-key is reused only for that key.
export function updateChildren(parent, nodes) {
  const focused = document.activeElement;
  replaceChildren(parent, nodes);
  // A node loses the focus when it changes its position.
  if (focused !== document.activeElement && focused.isConnected) focused.focus({ preventScroll: true });
}

function replaceChildren(parent, nodes) {
  const reusable = Map.groupBy(parent.childNodes, getIdentity);
  const updated = nodes.map((node) => {
    const current = reusable.get(getIdentity(node))?.shift();
    if (current && !current.isEqualNode(node)) updateNode(current, node);
    return current ?? node;
  });
  [...reusable.values()].flat().forEach((node) => node.remove());
  updated.forEach((node, index) => {
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
  });
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

function updateNode(current, node) {
  if (node.nodeType === Node.TEXT_NODE) {
    current.data = node.data;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!node.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of node.attributes) current.setAttribute(name, value);
  replaceChildren(current, [...node.childNodes]);
}
