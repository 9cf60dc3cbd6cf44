// Builds and updates the document. Cluster data enters it only as text nodes and attribute values.

const getElement = id => document.getElementById(id);

function populateElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}
const createHtml = (tag, attributes, ...children) => populateElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  populateElement(document.createElementNS(getElement('graph').namespaceURI, tag), attributes, children);
const joinClasses = (...names) => names.filter(Boolean).join(' ');

function patchNode(node, expected) {
  if (node.nodeName !== expected.nodeName) {
    node.replaceWith(expected);
  } else if (node instanceof Text) {
    if (node.data !== expected.data) node.data = expected.data;
  } else {
    node.getAttributeNames().filter(name => !expected.hasAttribute(name)).forEach(name => node.removeAttribute(name));
    [...expected.attributes].filter(({name, value}) => node.getAttribute(name) !== value)
      .forEach(({name, value}) => node.setAttribute(name, value));
    patchChildren(node, [...expected.childNodes]);
  }
}

function patchChildren(parent, expectedNodes) {
  const nodes = [...parent.childNodes];
  expectedNodes.forEach((expected, index) => index < nodes.length ? patchNode(nodes[index], expected) : parent.append(expected));
  nodes.slice(expectedNodes.length).forEach(node => node.remove());
}

/**
 * Updates an element in place, so that its descendants keep their scroll position. The focus follows its
 * `data-key` when rows move. An element that holds selected text is marked as paused instead.
 */
function renderChildren(id, nodes) {
  const element = getElement(id);
  const selection = getSelection();
  const isPaused = !selection.isCollapsed && selection.containsNode(element, true);
  element.classList.toggle('paused', isPaused);
  if (isPaused) return;
  const focusedKey = element.contains(document.activeElement) && document.activeElement.dataset.key;
  patchChildren(element, nodes);
  if (focusedKey && document.activeElement.dataset.key !== focusedKey) {
    (element.querySelector(`[data-key="${CSS.escape(focusedKey)}"]`) ?? element.parentElement).focus({preventScroll: true});
  }
}
