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

// Makes the children of parent equal to nodes. It keeps the existing nodes where it can,
// so that a refresh preserves focus, scroll position, text selection and a click in progress.
export function updateChildren(parent, nodes) {
  const existing = [...parent.childNodes];
  existing.slice(nodes.length).forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    const current = existing[index];
    if (!current) parent.append(node);
    else if (current.nodeName !== node.nodeName) current.replaceWith(node);
    else if (!current.isEqualNode(node)) updateNode(current, node);
  });
}

function updateNode(current, node) {
  if (node.nodeType === Node.TEXT_NODE) {
    current.data = node.data;
    return;
  }
  for (const name of current.getAttributeNames()) {
    if (!node.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of node.attributes) current.setAttribute(name, value);
  updateChildren(current, [...node.childNodes]);
}
