// Updates the document from descriptions of elements. Strings only ever become text nodes or
// attribute values, never markup.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';

/**
 * Describes an element. An attribute whose name starts with `--` sets that CSS property. Children
 * are descriptions, strings or arrays of them; null, undefined and false are left out.
 */
export function createNode(tag, attributes, ...children) {
  return { tag, attributes, children };
}

/** Makes the children of `parent` match, reusing elements so that animations continue. */
export function updateChildren(parent, ...children) {
  const nodes = children.flat(Infinity).filter((node) => node != null && node !== false);
  nodes.forEach((node, index) => {
    let current = parent.childNodes[index];
    if (current?.nodeName.toLowerCase() !== (node.tag ?? '#text')) {
      const created = createDomNode(node, parent);
      current ? current.replaceWith(created) : parent.append(created);
      current = created;
    }
    if (node.tag) {
      updateAttributes(current, node.attributes);
      updateChildren(current, node.children);
    } else if (current.data !== String(node)) {
      current.data = node;
    }
  });
  while (parent.childNodes.length > nodes.length) {
    parent.lastChild.remove();
  }
}

function createDomNode(node, parent) {
  if (!node.tag) {
    return document.createTextNode('');
  }
  const namespace = node.tag === 'svg' ? SVG_NAMESPACE : parent.namespaceURI;
  return document.createElementNS(namespace, node.tag);
}

const previousAttributes = new WeakMap();

function updateAttributes(element, attributes) {
  const previous = previousAttributes.get(element) ?? {};
  for (const name of Object.keys({ ...previous, ...attributes })) {
    const value = attributes[name];
    if (value === previous[name]) {
      continue;
    }
    if (name.startsWith('--')) {
      element.style.setProperty(name, value ?? '');
    } else if (value == null) {
      element.removeAttribute(name);
    } else {
      element.setAttribute(name, value);
    }
  }
  previousAttributes.set(element, attributes);
}
